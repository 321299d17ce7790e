import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["site/noble.js"] },
  js.configs.recommended,
  { files: ["site/**/*.js"], languageOptions: { globals: globals.browser } },
  { files: ["test/**/*.js", "bench/**/*.js", "noble/build.js"], languageOptions: { globals: globals.node } },
  { rules: { eqeqeq: "error", "prefer-const": "error", "no-eval": "error" } },
];
