// Measures the time for which the machine runs no ready thread. A time limit of the product excludes that time.

import { readFileSync } from 'node:fs';
import { cpus } from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { isMainThread, Worker, workerData } from 'node:worker_threads';

const SAMPLE_INTERVAL_MS = 20;
// Without a bound, an overloaded machine would pass any time limit.
const MAX_STALLED_SHARE = 0.5;
const stalledMicroseconds = isMainThread ? new Uint32Array(new SharedArrayBuffer(4)) : workerData;

function readSchedulerCounters() {
  const text = readFileSync('/proc/stat', 'utf8');
  const [user, nice, system, , , irq, softirq, stolenTicks] = text.match(/^cpu +(.*)/)[1].split(' ').map(Number);
  const runnableTicks = user + nice + system + irq + softirq + stolenTicks;
  return { timeMs: performance.now(), stolenTicks, runnableTicks, runnableThreadCount: Number(text.match(/^procs_running (\d+)/m)[1]) };
}

// Time is lost while the whole machine is paused, while the hypervisor withholds a CPU, and while threads outnumber the CPUs.
async function sampleStalls() {
  const cpuCount = cpus().length;
  for (let previous = readSchedulerCounters(), current; ; previous = current) {
    await sleep(SAMPLE_INTERVAL_MS);
    current = readSchedulerCounters();
    const elapsedMs = current.timeMs - previous.timeMs;
    const stolenShare = (current.stolenTicks - previous.stolenTicks) / Math.max(1, current.runnableTicks - previous.runnableTicks);
    const runningMs = Math.min(elapsedMs, 2 * SAMPLE_INTERVAL_MS) * (1 - stolenShare) * Math.min(1, cpuCount / current.runnableThreadCount);
    Atomics.add(stalledMicroseconds, 0, 1000 * (elapsedMs - runningMs));
  }
}

// A test's synchronous commands would block a sampler on its own thread.
if (isMainThread) new Worker(new URL(import.meta.url), { workerData: stalledMicroseconds }).unref();
else sampleStalls();

// Returns a function that gives the stalled milliseconds since this call, up to MAX_STALLED_SHARE of that time.
export function startStallTimer() {
  const [startTimeMs, initialMicroseconds] = [performance.now(), Atomics.load(stalledMicroseconds, 0)];
  return () => Math.round(Math.min((Atomics.load(stalledMicroseconds, 0) - initialMicroseconds) / 1000, MAX_STALLED_SHARE * (performance.now() - startTimeMs)));
}

// Sleeps until the machine has run for durationMs, and returns the stalled milliseconds.
export async function sleepWithoutStalls(durationMs) {
  const [endTimeMs, getStalledMs] = [performance.now() + durationMs, startStallTimer()];
  while (performance.now() < endTimeMs + getStalledMs()) await sleep(SAMPLE_INTERVAL_MS);
  return getStalledMs();
}
