// A production deployment and a home network, as two network namespaces joined by a veth pair.
// `npm run test:network` runs the test in a new namespace, which becomes the servers' site.

import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { appendFileSync, mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { networkInterfaces, tmpdir } from 'node:os';
import { join } from 'node:path';
import { findExecutable, waitUntil } from './browser.js';
import { BINARY, createOperator } from './cluster.js';

export const CONTROLLER_ADDRESS = '192.0.2.1';
const GATEWAY_ADDRESSES = ['192.0.2.2', '192.0.2.12', '192.0.2.13'];
const [GATEWAY_ADDRESS] = GATEWAY_ADDRESSES;
export const FORWARDER_ADDRESSES = ['192.0.2.3', '192.0.2.4'];
export const TURN_ADDRESSES = ['192.0.2.5', '192.0.2.6'];
export const FORWARDER_IPV6_ADDRESSES = ['2001:db8::3', '2001:db8::4'];

// The commands are constant text of the tests.
export function runShell(script, commandPrefix = []) {
  const [program, ...programArguments] = [...commandPrefix, 'sh', '-ec', script];
  execFileSync(program, programArguments, { stdio: 'inherit' });
}

function stopWithTest(context, child) {
  const exited = once(child, 'exit');
  context.after(() => {
    child.kill('SIGKILL');
    return exited;
  });
  return child;
}

async function createNamespace(context) {
  const { pid, stdout } = stopWithTest(context, spawn('unshare', ['--net', 'sh', '-c', 'echo; exec cat']));
  await once(stdout, 'data');
  return { pid, commandPrefix: [findExecutable('NSENTER', ['nsenter']), '--target', String(pid), '--net'] };
}

// Returns the command prefix that runs a program in the home network. The site's end of the link is named `site`.
export async function createHomeNetwork(context) {
  assert.deepEqual(networkInterfaces(), {}, 'the test needs an empty network namespace');
  const { pid, commandPrefix: homePrefix } = await createNamespace(context);
  runShell(`
    ip link set lo up
    ip link add site type veth peer name home netns ${pid}
    ${[CONTROLLER_ADDRESS, GATEWAY_ADDRESS, ...FORWARDER_ADDRESSES].map((address) => `ip address add ${address}/24 dev site`).join('\n')}
    ${FORWARDER_IPV6_ADDRESSES.map((address) => `ip address add ${address}/64 dev site nodad`).join('\n')}
    ip link set site up
    ip route add default dev site`);
  // Chromium would abort a navigation when duplicate address detection completes.
  runShell(
    `ip link set lo up
    ip address add 192.0.2.100/24 dev home
    ip address add 2001:db8::100/64 dev home nodad
    echo 0 > /proc/sys/net/ipv6/conf/home/accept_dad
    ip link set home up
    ip route add default via ${CONTROLLER_ADDRESS}
    ip route add default via ${FORWARDER_IPV6_ADDRESSES[0]}`,
    homePrefix,
  );
  return homePrefix;
}

// Returns the command prefix of a further network, which needs createHomeNetwork. Its firewall passes only TLS to port 443.
export async function createTLSOnlyNetwork(context) {
  const { pid, commandPrefix } = await createNamespace(context);
  runShell(`
    ip link add school type veth peer name uplink netns ${pid}
    ip address add 203.0.113.1/24 dev school
    ip link set school up`);
  runShell(
    `ip link set lo up
    echo 1 > /proc/sys/net/ipv6/conf/uplink/disable_ipv6
    ip address add 203.0.113.100/24 dev uplink
    ip link set uplink up
    ip route add default via 203.0.113.1`,
    commandPrefix,
  );
  // A connection is marked if its first payload starts a TLS handshake record. Until then, only segments without payload pass.
  runShell(`nft 'add table ip school
    add chain ip school input { type filter hook prerouting priority 0; }
    add rule ip school input iifname != "school" accept
    add rule ip school input ct mark 1 accept
    add rule ip school input tcp dport 443 @ih,0,16 0x1603 ct mark set 1 accept
    add rule ip school input tcp dport 443 @ih,0,8 >= 0 drop
    add rule ip school input tcp dport 443 accept
    add rule ip school input drop'`);
  return commandPrefix;
}

// Firefox accepts a TURN server only by name, and Chromium appends a period to that. The test has its own mount namespace.
export function addTURNHosts(directory, turnCount) {
  assert.match(readFileSync('/proc/self/uid_map', 'utf8'), / 1\n$/, 'the test needs a user namespace, in which no mount can affect the host');
  const hosts = TURN_ADDRESSES.slice(0, turnCount).map((address, index) => ({ address, name: `turn-${index + 1}.galemeet.test` }));
  writeFileSync(join(directory, 'hosts'), ['127.0.0.1 localhost\n', ...hosts.map(({ address, name }) => `${address} ${name} ${name}.\n`)].join(''));
  runShell(`mount --bind ${join(directory, 'hosts')} /etc/hosts\n${hosts.map(({ address }) => `ip address add ${address}/24 dev site`).join('\n')}`);
  return ['--turn', `main=${hosts.map(({ name }) => name).join(',')}`];
}

// Follows docs/deployment.md, with the default ports. publicAddresses has the forwarders' addresses for clients.
export async function deploySite(context, { publicAddresses = FORWARDER_ADDRESSES, mediaAddresses = FORWARDER_ADDRESSES, nodeLease = '2s', outageLease = '1m', listForwarderFlags = () => [], gatewayCount = 1, turnCount = 0, extraSettings = '' } = {}) {
  const directory = mkdtempSync(join(tmpdir(), 'galemeet-site-'));
  const configPath = join(directory, 'galemeet.yaml');
  const gatewayAddresses = GATEWAY_ADDRESSES.slice(0, gatewayCount);
  const turnFlags = turnCount > 0 ? addTURNHosts(directory, turnCount) : [];
  execFileSync(BINARY, ['init', directory, '--zone', `main=${CONTROLLER_ADDRESS}`, ...turnFlags, ...gatewayAddresses.flatMap((address) => ['--public-host', address])]);
  // Browsers can saturate a small machine.
  runShell(`sed -i 's/node_duration: .*/node_duration: ${nodeLease}/; s/outage_duration: .*/outage_duration: ${outageLease}/' ${configPath}`);
  appendFileSync(configPath, `${extraSettings}\n`);
  const [readinessURLs, nodes] = [[], []];
  const startNode = (role, name, ...flags) => {
    const metricsAddress = `127.0.0.1:${9900 + readinessURLs.length}`;
    readinessURLs.push(`http://${metricsAddress}/readyz`);
    const nodeArguments = [role, '--name', name, '--config', configPath, '--metrics-address', metricsAddress, ...flags];
    const log = openSync(join(directory, 'nodes.log'), 'a');
    nodes.push(spawn(BINARY, nodeArguments, { stdio: ['ignore', log, log], env: { ...process.env, GOMAXPROCS: '2' } }));
    return stopWithTest(context, nodes.at(-1));
  };
  const startStore = () => [1, 2, 3].map((index) => startNode('global-controller', `global-${index}`, '--data-directory', join(directory, `global-${index}`)));
  let storeMembers = startStore();
  for (const index of [1, 2, 3]) startNode('zone-controller', `main-controller-${index}`);
  execFileSync(BINARY, ['bootstrap', '--config', configPath]);
  const gateways = new Map(gatewayAddresses.map((address, index) => {
    if (index > 0) runShell(`ip address add ${address}/24 dev site`);
    return [`gateway-${index + 1}`, startNode('gateway', `gateway-${index + 1}`, '--zone', 'main', '--address', address, '--listen', `${address}:443`)];
  }));
  const killGateway = (name) => gateways.get(name).kill('SIGKILL');
  const turnServers = new Map(TURN_ADDRESSES.slice(0, turnCount).map((address, index) => [address, startNode('turn', `turn-${index + 1}`, '--address', address)]));
  const killTURNServer = (address, signal) => turnServers.get(address).kill(signal);
  const forwarderURLs = [];
  const startForwarder = (address, index) => {
    const mediaFlags = ['--media-address', mediaAddresses[index], '--public-address', publicAddresses[index], ...listForwarderFlags(index)];
    const forwarder = startNode('forwarder', `forwarder-${index + 1}`, '--zone', 'main', '--address', address, ...mediaFlags);
    forwarderURLs[index] = readinessURLs.at(-1);
    return forwarder;
  };
  const forwarders = FORWARDER_ADDRESSES.map(startForwarder);
  context.after(async () => {
    // The hooks of restarted nodes follow this one, and those nodes still write to the directory.
    await Promise.all(nodes.map((node) => node.kill('SIGKILL') && once(node, 'exit')));
    rmSync(directory, { recursive: true });
  });
  for (const url of readinessURLs) {
    await waitUntil(`${url} is ready`, () => fetch(url).then((response) => response.ok, () => false)).catch((error) => {
      throw new Error(`${error.message}:\n${readFileSync(join(directory, 'nodes.log'))}`);
    });
  }
  const killForwarder = (address, signal = 'SIGKILL') => forwarders[publicAddresses.indexOf(address)].kill(signal);
  // Waits until the forwarder's process has ended, and a new one is ready.
  const restartForwarder = async (address) => {
    const index = publicAddresses.indexOf(address);
    await waitUntil(`the forwarder at ${address} has exited`, () => forwarders[index].exitCode !== null || forwarders[index].signalCode !== null);
    forwarders[index] = startForwarder(FORWARDER_ADDRESSES[index], index);
    await waitUntil(`the forwarder at ${address} is ready`, () => fetch(readinessURLs.at(-1)).then((response) => response.ok, () => false));
  };
  // Returns the sum of a metric's samples on the forwarder at address, or else on all nodes, which must be running.
  const sumMetric = async (name, address) => {
    const urls = address ? [forwarderURLs[publicAddresses.indexOf(address)]] : readinessURLs;
    const pages = await Promise.all(urls.map(async (url) => (await fetch(new URL('/metrics', url))).text()));
    return [...pages.join('').matchAll(new RegExp(`^${name}\\b.* (\\S+)$`, 'gm'))].reduce((sum, [, value]) => sum + Number(value), 0);
  };
  const operator = createOperator(configPath, `https://${GATEWAY_ADDRESS}`);
  // Returns a function that restores the store from the new backup.
  const createBackup = () => {
    const backupPath = join(directory, 'store.backup');
    operator.runCommand('backup', backupPath);
    return async () => {
      await Promise.all(storeMembers.map((member) => member.kill('SIGKILL') && once(member, 'exit')));
      operator.runCommand('restore', backupPath, '--name', 'global-1', '--data-directory', join(directory, 'global-1'));
      storeMembers = startStore();
    };
  };
  return { ...operator, configPath, gatewayURL: `https://${GATEWAY_ADDRESS}`, killGateway, killTURNServer, killForwarder, restartForwarder, sumMetric, createBackup };
}
