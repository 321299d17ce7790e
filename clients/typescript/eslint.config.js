import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["core", "site", "types", "page/vendor"] },
  js.configs.recommended,
  { files: ["src/**", "page/**"].map((it) => `${it}/*.js`), languageOptions: { globals: globals.browser } },
  { files: ["src/node.js", "test/**/*.js", "bench/*.js", "publish.js"], languageOptions: { globals: { ...globals.browser, ...globals.node } } },
  { rules: { eqeqeq: "error", "prefer-const": "error", "no-eval": "error" } },
];
