# spread-limit-uses-wrong-unit

- **Found by** the model tester `forwarder`.
- **Symptom:** 200 viewers with 16 thumbnails each left the lobby together and took 89%, 20%, 0% and 0% of four forwarders. The limit is 60%.
- **Cause:** the gateway compared full-quality egress with a capacity in the budget's unit, which also counts base costs against the base reserve, and CPU time.
- **Fix:** the gateway sums whole costs and converts them with `budget.EstimateKbps`. The same run gives 59%, 50%, 0% and 0%.
- **Cost:** the gateway does not know whether CPU or egress limits a forwarder and assumes both, so it may spread early. Not measured.
- **Test:** `TestSpreadLimitCountsBaseCostsAsTheForwarderDoes`.
