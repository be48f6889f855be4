import javascript from '@eslint/js';
import globals from 'globals';

export default [
  javascript.configs.recommended,
  { languageOptions: { globals: globals.browser } },
  // Safari 16.4 parses nothing newer.
  { files: ['client/**', 'page/**'], languageOptions: { ecmaVersion: 2022 } },
  { files: ['page/browser_check.js'], languageOptions: { ecmaVersion: 5, sourceType: 'script' } },
  { files: ['test/**', 'tools/**'], languageOptions: { globals: { ...globals.node, session: 'readonly', fixture: 'readonly', devices: 'readonly', pictures: 'readonly', signaling: 'readonly' } } },
];
