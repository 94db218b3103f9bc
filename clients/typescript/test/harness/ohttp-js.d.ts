/** The part of ohttp-js that the tests use. Its `exports` map does not expose its own types. */
declare module "*/ohttp-js/esm/src/ohttp.js" {
  interface Exchange {
    request: { request(relayUrl: string): Request };
    decapsulateResponse(response: Response): Promise<Response>;
    decodeAndDecapsulate(message: Uint8Array): Promise<Uint8Array>;
  }

  export class ClientConstructor {
    clientForConfig(
      config: Uint8Array,
    ): Promise<{ encapsulateRequest(request: Request): Promise<Exchange> }>;
  }
}
