import js from "@eslint/js";

export default [
  js.configs.recommended,
  {
    files: ["**/status/*.js"],
    languageOptions: {
      globals: { AbortSignal: false, document: false, fetch: false, location: false, setTimeout: false },
    },
  },
];
