import javascript from '@eslint/js';
import globals from 'globals';

export default [
  javascript.configs.recommended,
  { languageOptions: { globals: globals.browser } },
  { files: ['test/**', 'tools/**'], languageOptions: { globals: { ...globals.node, session: 'readonly', fixture: 'readonly', devices: 'readonly', pictures: 'readonly', signaling: 'readonly' } } },
];
