import { readdirSync, readFileSync } from 'node:fs';
import { fileURLToPath } from 'node:url';
import typescript from 'typescript';
import { TRANSLATED_ATTRIBUTES } from '../../page/localization.js';

const WEB_DIRECTORY = fileURLToPath(new URL('../../', import.meta.url));
const UNTRANSLATED_PATTERN = /^(node_modules|test|tools|bench|locales|dashboard)\b/;

function listSources(extension) {
  const names = readdirSync(WEB_DIRECTORY, { withFileTypes: true }).filter(({ name }) => !UNTRANSLATED_PATTERN.test(name));
  const paths = names.flatMap((entry) => (entry.isDirectory() ? readdirSync(WEB_DIRECTORY + entry.name).map((name) => `${entry.name}/${name}`) : entry.name));
  return paths.filter((path) => path.endsWith(extension)).map((path) => readFileSync(WEB_DIRECTORY + path, 'utf8'));
}

function listMarkupMessages(source) {
  const matches = source.matchAll(new RegExp(`>([^<]+)(?=<)| (?:${TRANSLATED_ATTRIBUTES.join('|')})="([^"]+)"`, 'g'));
  return [...matches].map(([, text, attribute]) => (text ?? attribute).trim().replaceAll('&#10;', '\n'));
}

function listScriptMessages(source) {
  const messages = [];
  const visitNode = (node, isInTable) => {
    const functionName = typescript.isCallExpression(node) && node.expression.text;
    if (functionName === 'translate' && typescript.isStringLiteral(node.arguments[0])) messages.push(node.arguments[0].text);
    if (isInTable && typescript.isPropertyAssignment(node) && typescript.isStringLiteral(node.initializer)) messages.push(node.initializer.text);
    node.forEachChild((child) => visitNode(child, isInTable || functionName === 'defineMessages'));
  };
  visitNode(typescript.createSourceFile('source.js', source, typescript.ScriptTarget.Latest), false);
  return messages;
}

// Returns the ID of each message of the translated pages.
export function listMessages() {
  const messages = [...listSources('.html').flatMap(listMarkupMessages), ...listSources('.js').flatMap(listScriptMessages)];
  return [...new Set(messages)].filter((message) => /\p{L}/u.test(message) && message !== 'galemeet').sort();
}
