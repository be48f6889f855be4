# durable-scenarios-refuse-joins

**The simulation's setup was wrong.** Found by a model that ran [the scenarios](../promise-check.md#scenarios).

**How it showed.** Simulated, `durable-joins` and `durable-changes` refused 60% of their joins. [Real machines](../separate-machines.md) admitted all of `durable-joins`.

**Cause.** The scenarios pin no cores. A real forwarder then uses its machine's 5 to 8 vCPUs, and a simulated one has one core. The reservations of 5,000 members do not fit one core, so the refusals were right.

**Fix.** The test models five cores with `--cpu-factor 0.2`, and requires that nobody is refused. The product and the scenarios are unchanged.

**Still open.** At full size with that factor, one modelled store is the limit. `durable-joins` keeps it 105% busy and admits everybody, at 340 ms at p99 against a bound of 100 ms. `durable-changes` asks for 129%, refuses 1.1%, and acknowledges changes after 15 s at p99. Real machines missed the bound of `durable-joins` too, with 147 ms.

**Test.** `TestDurableScenariosRefuseNoSession`. The store's saturation shows at its scale too, and is its expected failure.
