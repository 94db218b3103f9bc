"""The client side of RFC 9497, mode VOPRF, suite ristretto255-SHA512."""

import hashlib
import sys
from collections.abc import Callable
from pathlib import Path

import rbcl

# Each import of rbcl unpacks libsodium into a new temporary file and never deletes it.
Path(sys.modules["rbcl._sodium"].lib_path).unlink(missing_ok=True)

CONTEXT = b"OPRFV1-\x01-ristretto255-SHA512"
IDENTITY = bytes(32)

multiply_element: Callable[[bytes, bytes], bytes] = rbcl.crypto_scalarmult_ristretto255_allow_scalar_zero
multiply_generator: Callable[[bytes], bytes] = rbcl.crypto_scalarmult_ristretto255_base_allow_scalar_zero
add_elements: Callable[[bytes, bytes], bytes] = rbcl.crypto_core_ristretto255_add


class ProofError(Exception):
    """The response is not an evaluation under the expected public key."""


def prefix_length(*fields: bytes) -> bytes:
    """Concatenates `fields`, each after its 16-bit length."""
    return b"".join(len(field).to_bytes(2) + field for field in fields)


def evaluate_inputs(inputs: list[bytes], public_key: bytes, send: Callable[[bytes], bytes]) -> list[bytes]:
    """Blinds `inputs`, passes the request body to `send`, verifies the proof and returns the outputs."""
    blinds = [rbcl.crypto_core_ristretto255_scalar_random() for _ in inputs]
    blinded = [
        multiply_element(blind, hash_to_group(data)) for blind, data in zip(blinds, inputs, strict=True)
    ]
    response = send(b"".join(blinded))
    if len(response) != 32 * len(inputs) + 64:
        raise ProofError(f"response has {len(response)} bytes for {len(inputs)} elements")
    evaluated = [response[offset : offset + 32] for offset in range(0, len(response) - 64, 32)]
    verify_proof(public_key, blinded, evaluated, response[-64:])
    return [
        hash_output(data, multiply_element(rbcl.crypto_core_ristretto255_scalar_invert(blind), element))
        for data, blind, element in zip(inputs, blinds, evaluated, strict=True)
    ]


def verify_proof(public_key: bytes, blinded: list[bytes], evaluated: list[bytes], proof: bytes) -> None:
    """VerifyProof of section 2.2.2."""
    for element in [public_key, *evaluated]:
        if element == IDENTITY or not rbcl.crypto_core_ristretto255_is_valid_point(element):
            raise ProofError("an element is the identity or has an invalid encoding")
    blinded_sum, evaluated_sum = compute_composites(public_key, blinded, evaluated)
    challenge, response = proof[:32], proof[32:]
    if rbcl.crypto_core_ristretto255_scalar_reduce(response + bytes(32)) != response:
        raise ProofError("the response scalar of the proof is not canonical")
    transcript = prefix_length(
        public_key,
        blinded_sum,
        evaluated_sum,
        add_elements(multiply_generator(response), multiply_element(challenge, public_key)),
        add_elements(multiply_element(response, blinded_sum), multiply_element(challenge, evaluated_sum)),
    )
    if hash_to_scalar(transcript + b"Challenge") != challenge:
        raise ProofError(f"the proof does not verify under public_key {public_key.hex()}")


def compute_composites(
    public_key: bytes, blinded: list[bytes], evaluated: list[bytes]
) -> tuple[bytes, bytes]:
    seed = hashlib.sha512(prefix_length(public_key, b"Seed-" + CONTEXT)).digest()
    blinded_sum = evaluated_sum = IDENTITY
    for index, pair in enumerate(zip(blinded, evaluated, strict=True)):
        weight = hash_to_scalar(prefix_length(seed) + index.to_bytes(2) + prefix_length(*pair) + b"Composite")
        blinded_sum = add_elements(blinded_sum, multiply_element(weight, pair[0]))
        evaluated_sum = add_elements(evaluated_sum, multiply_element(weight, pair[1]))
    return blinded_sum, evaluated_sum


def hash_output(data: bytes, unblinded_element: bytes) -> bytes:
    return hashlib.sha512(prefix_length(data, unblinded_element) + b"Finalize").digest()


def hash_to_group(data: bytes) -> bytes:
    return bytes(rbcl.crypto_core_ristretto255_from_hash(expand_message(data, b"HashToGroup-" + CONTEXT)))


def hash_to_scalar(data: bytes) -> bytes:
    return bytes(
        rbcl.crypto_core_ristretto255_scalar_reduce(expand_message(data, b"HashToScalar-" + CONTEXT))
    )


def expand_message(message: bytes, domain: bytes) -> bytes:
    """expand_message_xmd of RFC 9380 for 64 bytes, which is one SHA-512 digest."""
    suffix = domain + bytes([len(domain)])
    first_digest = hashlib.sha512(bytes(128) + message + b"\x00\x40\x00" + suffix).digest()
    return hashlib.sha512(first_digest + b"\x01" + suffix).digest()
