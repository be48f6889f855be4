const STREAM_COUNT = 4;
const DURATION_MS = 4000;
const MIN_TRANSFER_BYTES = 16 << 10;
/** The gateway's limit. */
const MAX_TRANSFER_BYTES = 4 << 20;
/** A faster transfer is followed by a larger one, so that round trips cost little and a slow line still finishes in time. */
const TARGET_TRANSFER_MS = 500;
const TRANSFER_TIMEOUT_MS = 15_000;
/** One tile of 720p, four thumbnails and audio, with their headers. */
const STUDENT_DOWNLOAD_MBPS = 2;
/** A thumbnail and a microphone. */
const STUDENT_UPLOAD_MBPS = 0.25;

/**
 * @param {string} token
 * @param {'download' | 'upload'} direction
 * @returns {Promise<number>} The rate of parallel HTTP transfers with the gateway, in Mbit/s.
 */
export async function measureBandwidth(token, direction) {
  const payload = new Blob(Array(MAX_TRANSFER_BYTES >> 16).fill(crypto.getRandomValues(new Uint8Array(1 << 16))));
  const startTimeMs = performance.now();
  let totalBytes = 0;
  await Promise.all(Array.from({ length: STREAM_COUNT }, async () => {
    for (let byteCount = MIN_TRANSFER_BYTES; performance.now() - startTimeMs < DURATION_MS; ) {
      const transferStartMs = performance.now();
      const response = await fetch(`/connection-test/transfer?download_bytes=${direction === 'download' ? byteCount : 0}`, {
        method: 'POST',
        headers: { Authorization: `Bearer ${token}` },
        body: direction === 'upload' ? payload.slice(0, byteCount) : null,
        signal: AbortSignal.timeout(TRANSFER_TIMEOUT_MS),
      });
      if (!response.ok) throw new Error(`a transfer of ${byteCount} bytes has the status ${response.status}`);
      await response.arrayBuffer();
      totalBytes += byteCount;
      if (performance.now() - transferStartMs < TARGET_TRANSFER_MS) byteCount = Math.min(2 * byteCount, MAX_TRANSFER_BYTES);
    }
  }));
  return (8 * totalBytes) / (performance.now() - startTimeMs) / 1000;
}

/**
 * @param {number} downloadMbps
 * @param {number} uploadMbps
 * @returns {number} How many students get full quality at once.
 */
export function countStudents(downloadMbps, uploadMbps) {
  return Math.floor(Math.min(downloadMbps / STUDENT_DOWNLOAD_MBPS, uploadMbps / STUDENT_UPLOAD_MBPS));
}
