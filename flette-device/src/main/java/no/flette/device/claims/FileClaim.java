package no.flette.device.claims;

/**
 * An unexpired claim. Advisory.
 *
 * @param path the current path of the file or, if it is deleted, its path at the time of the claim
 * @param isOwn whether {@code device} is this device
 * @param isQueued whether the servers have yet to acknowledge it
 */
public record FileClaim(
    String path,
    String device,
    String note,
    long timeMillis,
    long expiryMillis,
    boolean isOwn,
    boolean isQueued) {}
