package no.flette.platform.net;

/** The SHA-256 digest of a node's TLS public key, in lowercase hexadecimal. */
public record Fingerprint(String hex) {}
