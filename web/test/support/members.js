// Runs in a page. Joins one member without media for each token, and keeps the WebSockets in `sockets`.
export function joinWithoutMedia(tokens) {
  globalThis.sockets = tokens.map((token) => {
    const socket = new WebSocket('/v1/signal', 'galemeet.v1');
    const sendJoin = () => socket.send(JSON.stringify({ request_id: 1, join: { token, session_id: 'session', connection_sequence: 1 } }));
    socket.onopen = sendJoin;
    socket.onmessage = ({ data }) => {
      const { error } = JSON.parse(data);
      if (error?.retry_after_ms) setTimeout(sendJoin, error.retry_after_ms);
    };
    return socket;
  });
}

// Runs in a page. `signaling` delays what the page sends, and cuts its WebSockets off.
export function installSignalingFaults() {
  const signaling = (globalThis.signaling = { isCut: false, isDownlinkCut: false, delayMs: 0 });
  globalThis.WebSocket = class extends WebSocket {
    // TCP delivers nothing after a lost message.
    #hasLostMessage = false;
    #hasLostReply = false;

    constructor(...parameters) {
      super(...parameters);
      this.addEventListener('message', (event) => (this.#hasLostReply ||= (this.#hasLostMessage ||= signaling.isCut) || signaling.isDownlinkCut) && event.stopImmediatePropagation());
    }
    send(data) {
      if (signaling.delayMs > 0) setTimeout(() => super.send(data), signaling.delayMs);
      else if (!(this.#hasLostMessage ||= signaling.isCut)) super.send(data);
    }
  };
}
