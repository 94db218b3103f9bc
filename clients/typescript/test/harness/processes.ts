import { execFile } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

export const PACKAGE_DIRECTORY = join(import.meta.dirname, "../..");
export const REPOSITORY_DIRECTORY = join(PACKAGE_DIRECTORY, "../..");

/** The directory is removed when this process exits. */
export function createTemporaryDirectory(): string {
  const directory = mkdtempSync(join(tmpdir(), "asterism-client-"));
  process.on("exit", () => rmSync(directory, { recursive: true, force: true, maxRetries: 5 }));
  return directory;
}

/** Runs a command that must succeed, and returns its standard output. */
export async function runCommand(cwd: string, program: string, ...args: string[]): Promise<string> {
  return (await promisify(execFile)(program, args, { cwd })).stdout;
}
