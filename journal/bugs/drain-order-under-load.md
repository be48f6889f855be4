# drain-order-under-load

**No bug of the product.** Examined by the model tester `forwarder`.

**How it showed.** On starved cores, a test client saw 12 packets out of order across the two transports of 5 drains.

**Cause.** The client read its two sockets in another order than the packets had arrived. In 37 drains with 864 moves beside 40 busy loops, it read 155 packets out of order. By the kernel's receive timestamps, none was out of order or a duplicate.

**Test.** `TestEveryPictureIsSentOnceAcrossHandOver` covers the forwarder's part.
