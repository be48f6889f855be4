import { createSocket } from 'node:dgram';
import { once } from 'node:events';

const QUEUE_LIMIT_MS = 200;
const IP_AND_UDP_HEADER_BYTES = 28;
const GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

// Loses a share of the datagrams, in bursts that start at random and have a geometric length with a mean of burstLength.
// The lengths' quantiles are a low-discrepancy sequence, so that a short run has its due share of long bursts.
class Loss {
  share = 0;
  burstLength = 1;
  #remainingCount = 0;
  #quantile = Math.random();

  drawLoss() {
    const startProbability = this.share / (this.share + this.burstLength * (1 - this.share));
    if (this.#remainingCount <= 0 && Math.random() < startProbability) {
      this.#quantile = (this.#quantile + GOLDEN_RATIO) % 1;
      this.#remainingCount = 1 + Math.floor(Math.log(1 - this.#quantile) / Math.log(1 - 1 / this.burstLength));
    }
    return this.#remainingCount-- > 0;
  }
}

// A UDP relay between one page and its forwarders, with a delay, loss, and a rate limit with a tail-drop queue on the downlink.
export class LimitedLink {
  downlinkKbps = Infinity;
  uplinkLoss = new Loss();
  downlinkLoss = new Loss();
  // Paths that open while it is false lose nothing.
  hasLossOnNewPaths = true;
  forwarderAddress = '';
  // Gets each uplink datagram and its path's function that sends to the forwarder.
  forwardUplink = (datagram, sendUplink) => sendUplink(datagram);
  #idleTime = 0;
  #sockets = [];
  #paths = [];
  #address;
  #oneWayMs;

  // address is the relay's. Firefox sends nothing to a loopback address.
  constructor(context, { address = '127.0.0.1', roundTripMs = 0 } = {}) {
    this.#address = address;
    this.#oneWayMs = roundTripMs / 2;
    context.after(() => this.closePaths());
  }

  // Makes the page's answers name the relay instead of the forwarder.
  async attach(page) {
    // A page repeats both username fragments when it rewrites an answer for the same path.
    const relayPorts = {};
    await page.exposeFunction('openRelay', (address, port, fragment) => (relayPorts[fragment] ??= this.#openRelay(address, port)));
    await page.evaluateOnNewDocument((relayAddress) => {
      const { setRemoteDescription } = RTCPeerConnection.prototype;
      RTCPeerConnection.prototype.setRemoteDescription = async function ({ type, sdp }) {
        const [, address, port] = sdp.match(/ udp \d+ (\S+) (\d+) typ host/i);
        const relayPort = await globalThis.openRelay(address, Number(port), (sdp + this.localDescription.sdp).match(/ice-ufrag:\S+/g).join());
        const udpOnly = sdp.replace(/a=candidate:\S+ \d+ tcp .*\r\n/gi, '');
        return setRemoteDescription.call(this, { type, sdp: udpOnly.replaceAll(` ${address} ${port} typ`, ` ${relayAddress} ${relayPort} typ`) });
      };
    }, this.#address);
  }

  // Ends the existing paths, as a change of the client's network does.
  closePaths() {
    for (const socket of this.#sockets.splice(0)) socket.close();
  }

  // Gives each path another address towards the forwarder, as a NAT does. The page notices nothing.
  async changeAddress(address) {
    for (const path of this.#paths) await path.moveTo(address);
  }

  async #openSocket(address = this.#address) {
    // A page can renegotiate after the test has closed the sockets. The new ones must not keep the process alive.
    const socket = createSocket('udp4').bind(0, address).unref();
    this.#sockets.push(socket);
    await once(socket, 'listening');
    return socket;
  }

  async #openRelay(address, port) {
    this.forwarderAddress = address;
    const isLossy = this.hasLossOnNewPaths;
    const pageSide = await this.#openSocket();
    let page, forwarderSide;
    const moveTo = async (localAddress) => {
      const socket = await this.#openSocket(localAddress);
      forwarderSide?.removeAllListeners('message');
      forwarderSide = socket.on('message', (datagram) => this.#enqueue(pageSide, datagram, page, isLossy));
    };
    await moveTo(this.#address);
    this.#paths.push({ moveTo });
    const sendUplink = (datagram) => this.#sendDatagram(this.#oneWayMs, forwarderSide, datagram, { port, address });
    pageSide.on('message', (datagram, source) => {
      // The browser tries each of its interfaces. The relay is a path for the first only.
      page ??= source;
      if (source.port === page.port && !(isLossy && this.uplinkLoss.drawLoss())) this.forwardUplink(datagram, sendUplink);
    });
    return pageSide.address().port;
  }

  #enqueue(socket, datagram, destination, isLossy) {
    const now = performance.now();
    const queueMs = Math.max(this.#idleTime - now, 0);
    if (queueMs > QUEUE_LIMIT_MS || (isLossy && this.downlinkLoss.drawLoss())) return;
    const delayMs = queueMs + ((datagram.length + IP_AND_UDP_HEADER_BYTES) * 8) / this.downlinkKbps;
    this.#idleTime = now + delayMs;
    this.#sendDatagram(delayMs + this.#oneWayMs, socket, datagram, destination);
  }

  #sendDatagram(delayMs, socket, datagram, { port, address }) {
    const send = () => this.#sockets.includes(socket) && socket.send(datagram, port, address);
    if (delayMs === 0) send();
    else setTimeout(send, delayMs);
  }
}
