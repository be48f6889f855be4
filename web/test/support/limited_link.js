import { createSocket } from 'node:dgram';
import { once } from 'node:events';

const QUEUE_LIMIT_MS = 200;
const IP_AND_UDP_HEADER_BYTES = 28;

// A UDP relay between one page and its forwarders, with a rate limit and a tail-drop queue on the downlink.
export class LimitedLink {
  downlinkKbps = Infinity;
  forwarderAddress = '';
  #idleTime = 0;
  #sockets = [];

  constructor(context) {
    context.after(() => this.#sockets.splice(0).forEach((socket) => socket.close()));
  }

  // Makes the page's answers name the relay instead of the forwarder.
  async attach(page) {
    await page.exposeFunction('openRelay', (address, port) => this.#openRelay(address, port));
    await page.evaluateOnNewDocument(() => {
      const { setRemoteDescription } = RTCPeerConnection.prototype;
      RTCPeerConnection.prototype.setRemoteDescription = async function ({ type, sdp }) {
        const [, address, port] = sdp.match(/ udp \d+ (\S+) (\d+) typ host/i);
        const relayPort = await globalThis.openRelay(address, Number(port));
        const udpOnly = sdp.replace(/a=candidate:\S+ \d+ tcp .*\r\n/gi, '');
        return setRemoteDescription.call(this, { type, sdp: udpOnly.replaceAll(` ${address} ${port} typ`, ` 127.0.0.1 ${relayPort} typ`) });
      };
    });
  }

  async #openSocket() {
    const socket = createSocket('udp4').bind(0, '127.0.0.1');
    this.#sockets.push(socket);
    await once(socket, 'listening');
    return socket;
  }

  async #openRelay(address, port) {
    this.forwarderAddress = address;
    const [pageSide, forwarderSide] = [await this.#openSocket(), await this.#openSocket()];
    let page;
    pageSide.on('message', (datagram, source) => {
      // The browser tries each of its interfaces. The relay is a path for the first only.
      page ??= source;
      if (source.port === page.port) forwarderSide.send(datagram, port, address);
    });
    forwarderSide.on('message', (datagram) => {
      this.#enqueue(datagram, () => this.#sockets.includes(pageSide) && pageSide.send(datagram, page.port, page.address));
    });
    return pageSide.address().port;
  }

  #enqueue(datagram, deliver) {
    const now = performance.now();
    const queueMs = Math.max(this.#idleTime - now, 0);
    if (queueMs > QUEUE_LIMIT_MS) return;
    const delayMs = queueMs + ((datagram.length + IP_AND_UDP_HEADER_BYTES) * 8) / this.downlinkKbps;
    this.#idleTime = now + delayMs;
    if (delayMs === 0) deliver();
    else setTimeout(deliver, delayMs);
  }
}
