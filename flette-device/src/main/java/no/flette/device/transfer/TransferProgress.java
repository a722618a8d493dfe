package no.flette.device.transfer;

import no.flette.grid.pool.Direction;

/**
 * The state of a running transfer of a large file.
 *
 * @param doneBytes includes what an earlier attempt transferred, and what did not have to be sent
 * @param bytesPerSecond the recent rate of the bytes that this attempt transfers
 */
public record TransferProgress(
    String path, Direction direction, long doneBytes, long totalBytes, long bytesPerSecond) {}
