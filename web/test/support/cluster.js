import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';

export const BINARY = process.env.GALEMEET_TEST_BINARY ?? fileURLToPath(new URL('../../../bin/galemeet', import.meta.url));

// Runs `galemeet dev` until the test ends. Browsers can saturate a small machine, hence the long lease.
export async function startCluster(context, extraArguments = []) {
  const child = spawn(BINARY, ['dev', '--json', '--node-lease', '2s', ...extraArguments], { stdio: ['ignore', 'pipe', 'inherit'] });
  const exited = once(child, 'exit');
  const stop = () => {
    child.kill('SIGINT');
    return exited;
  };
  context.after(stop);
  const [line] = await Promise.race([
    once(createInterface({ input: child.stdout }), 'line'),
    exited.then(([code]) => Promise.reject(new Error(`galemeet dev exited with code ${code}`))),
  ]);
  const summary = JSON.parse(line);
  const killNode = (address) => process.kill(summary.processes.find((node) => node.address === address).pid, 'SIGKILL');
  const killFirstGateway = () => killNode(new URL(summary.gateway_urls[0]).hostname);
  const runWhilePaused = async (role, action) => {
    const signalNodes = (signal) => summary.processes.filter((node) => node.role === role).forEach(({ pid }) => process.kill(pid, signal));
    signalNodes('SIGSTOP');
    try {
      return await action();
    } finally {
      signalNodes('SIGCONT');
    }
  };
  // Runs a command in the background until the test ends.
  const startCommand = (...commandArguments) => {
    const command = spawn(BINARY, [...commandArguments, '--config', summary.config], { stdio: ['ignore', 'ignore', 'inherit'] });
    const commandExited = once(command, 'exit');
    context.after(() => {
      command.kill('SIGKILL');
      return commandExited;
    });
  };
  return { ...summary, ...createOperator(summary.config, summary.gateway_urls[0]), stop, startCommand, killForwarder: killNode, killFirstGateway, runWhilePaused };
}

export function createOperator(configPath, gatewayURL) {
  const runCommand = (...commandArguments) => execFileSync(BINARY, [...commandArguments, '--config', configPath], { encoding: 'utf8' }).trim();
  const createToken = ({ meeting = 'biology', id, role = 'student', name = id, extraFlags = [] }) =>
    runCommand('token', '--meeting', meeting, '--participant', id, '--role', role, '--name', name, ...extraFlags);
  return { runCommand, createToken, createLink: (claims) => `${gatewayURL}/#token=${createToken(claims)}` };
}
