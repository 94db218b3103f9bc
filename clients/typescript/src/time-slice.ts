/** Divides a long computation into tasks, so that a page stays responsive. */

/** A task of 50 ms counts as long, and a phone is several times slower than a desktop. */
const SLICE_MS = 8;

export class TimeSlicer {
  private startMs = performance.now();

  /** Lets other tasks run if this slice has ended. */
  async yieldIfDue(): Promise<void> {
    if (performance.now() - this.startMs < SLICE_MS) return;
    // A hidden tab delays each timer by a second or more, but not a message.
    const { port1, port2 } = new MessageChannel();
    await new Promise((resolve) => {
      port1.onmessage = resolve;
      port2.postMessage(undefined);
    });
    port1.close();
    this.startMs = performance.now();
  }

  async map<T, U>(items: readonly T[], convert: (item: T, index: number) => U): Promise<U[]> {
    const outputs: U[] = [];
    for (const [index, item] of items.entries()) {
      await this.yieldIfDue();
      outputs.push(convert(item, index));
    }
    return outputs;
  }
}
