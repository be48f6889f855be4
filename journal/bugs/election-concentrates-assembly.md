# election-concentrates-assembly

- **Found by** the model tester `t-record`.
- **Symptom:** a forwarder of an assembly was killed, and the leader 1 s later. All members ended on one forwarder, at 73 to 103%, beside idle ones.
- **Cause:** before its first load report, the new leader valued each member at 1,500 kbps instead of about 4,100, and replaced the stored allotments with that estimate.
- **Fix:** until a report covers one of its members, a restored meeting of over 50 members counts with at least its allotments in a failover or move. Its displaced members go first to forwarders of its zone that it does not use yet, because layouts may have outgrown the allotments.
- **Rejected:** waiting for reports would delay the failover. Taking the allotments as load would inflate the demand for overflow zones, because they include growth that never came.
- **Cost:** such a failover can use more forwarders and relays than needed. In the tester's case, 201 members stay on four forwarders, where two would do.
- **Test:** `TestFailoverBeforeFirstReportKeepsAssemblySpread`.
