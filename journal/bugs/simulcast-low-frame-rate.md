# simulcast-low-frame-rate

**Found by** the model tester `media`. The property test found the second fault.

**How it showed.** At 2 pictures per second a camera stayed at layer 0. Once that was fixed, a viewer stayed on an encoding that had stopped.

**Cause.** The merger took 300 ms without a packet for the end of an encoding. The rate meter made the opposite mistake: it ignored gaps of over 300 ms, so no layer ever ended.

**Fix.** The merger measures that time up to the base encoding's previous picture. The meter counts each long gap as 100 ms.

**Cost.** Not measured.

**Test.** `TestForwardTopEncodingAtLowFrameRate`.
