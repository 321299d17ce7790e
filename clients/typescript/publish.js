// Writes the page as static files in site/. With --vendor, it renews the page's copy of its chart library.

import { copyFileSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { build } from "esbuild";

const [released, vendored] = ["node_modules/lightweight-charts/dist/lightweight-charts.standalone.production.mjs", "page/vendor/charts.js"];
if (process.argv.includes("--vendor")) copyFileSync(released, vendored);
if (!readFileSync(released).equals(readFileSync(vendored))) throw new Error(`${vendored} differs from its release; run \`node publish.js --vendor\``);

rmSync("site", { recursive: true, force: true });
mkdirSync("site/core", { recursive: true });
const bundle = { bundle: true, minify: true, splitting: true, format: "esm", outdir: "site/page", metafile: true, external: ["../core/inline.js"] };
const { metafile } = await build({ entryPoints: ["page/main.js", "page/style.css"], ...bundle });
copyFileSync("page/icon.svg", "site/page/icon.svg");
copyFileSync("core/core_bg.wasm", "site/core/core_bg.wasm");

// The core is the largest file, so its download starts first.
const chunks = Object.keys(metafile.outputs).filter((path) => /\/(chunk|embedded)-/.test(path));
const early = [
  '<link rel="preload" href="core/core_bg.wasm" as="fetch" crossorigin>',
  ...["config.json", "genesis.json"].map((name) => `<link rel="preload" href="${name}" as="fetch" crossorigin>`),
  ...chunks.map((path) => `<link rel="modulepreload" href="${path.replace("site/", "")}">`),
];
writeFileSync("site/index.html", readFileSync("page/index.html", "utf8").replace("</head>", `${early.join("\n")}\n</head>`));

for (const path of ["site/index.html", "site/core/core_bg.wasm", ...Object.keys(metafile.outputs)]) {
  writeFileSync(`${path}.gz`, gzipSync(readFileSync(path), { level: 9 }));
  writeFileSync(`${path}.br`, brotliCompressSync(readFileSync(path)));
}
