export * from "../noble/entry.js";
