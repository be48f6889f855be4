const CAPACITY_KBPS = 220_000;

function createForwarder(zoneNumber, number) {
  const isHottest = zoneNumber === 1 && number === 7;
  const share = isHottest ? 0.99 : 0.85 - 0.09 * zoneNumber + 0.06 * Math.sin(number * number);
  return {
    node: { name: `zone-${zoneNumber}-forwarder-${number}`, zone: `zone-${zoneNumber}`, role: 'NODE_ROLE_FORWARDER' },
    state: { '2/300': 'unavailable', '3/40': 'draining' }[`${zoneNumber}/${number}`] ?? 'active',
    running_meeting_count: Math.round(8 * share),
    member_count: Math.round(160 * share),
    capacity_kbps: String(CAPACITY_KBPS),
    present_kbps: String(Math.round(share * CAPACITY_KBPS)),
    reserved_kbps: String(Math.round((share + 0.08) * CAPACITY_KBPS)),
    measured_kbps: String(Math.round(0.9 * share * CAPACITY_KBPS)),
  };
}

// Returns the body of /v1/status for six zones of 400 forwarders and an overflow zone.
export function createFleetStatus() {
  const fleets = [1, 2, 3, 4, 5, 6].map((zoneNumber) => Array.from({ length: 400 }, (_, index) => createForwarder(zoneNumber, index + 1)));
  const sumField = (nodes, field) => nodes.reduce((sum, node) => sum + Number(node[field]), 0);
  const createZone = (name, nodes) => ({
    name,
    overflow: nodes.length === 0,
    state: nodes.length === 0 ? 'starting' : 'running',
    forwarder_count: nodes.length,
    ...Object.fromEntries(['capacity_kbps', 'present_kbps', 'reserved_kbps'].map((field) => [field, String(sumField(nodes, field))])),
  });
  const nodes = fleets.flat();
  return {
    leader: 'global-1',
    leader_epoch: '5',
    meeting_count: sumField(nodes, 'running_meeting_count'),
    member_count: sumField(nodes, 'member_count'),
    join_count: '0',
    zones: [...fleets.map((zoneNodes) => createZone(zoneNodes[0].node.zone, zoneNodes)), createZone('overflow-1', [])],
    nodes,
    events: [{ sequence_number: 1, unix_time_ms: String(Date.now()), kind: 'zone_state', subject: 'overflow-1', state: 'starting' }],
  };
}
