package no.flette.core;

/**
 * The location of one compressed, encrypted chunk.
 *
 * @param keyEpoch the generation of the folder key that encrypts the chunk
 * @param size the plaintext size in bytes
 * @param hash the plaintext digest
 */
public record ChunkRef(PackRange range, int keyEpoch, int size, Hash hash) {}
