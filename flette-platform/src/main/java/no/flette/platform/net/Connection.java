package no.flette.platform.net;

import com.google.protobuf.MessageLite;
import java.io.IOException;

/**
 * An ordered stream of frames, confined to the event loop. The peer receives a prefix of the frames
 * sent. A connection can stall without closing, so callers detect failure by timeout.
 */
public interface Connection {
  /** Receives a connection's events on the event loop. */
  interface Listener {
    void onFrame(byte[] frame);

    /** Called once, as the last event, also after a local {@link #close}. */
    void onClose(IOException cause);
  }

  Fingerprint getPeer();

  /** Starts delivery. Called once. */
  void startReceiving(Listener listener);

  /** Queues {@code message} as one frame. Has no effect on a closed connection. */
  void sendMessage(MessageLite message);

  /** Closes the connection if a later frame is larger. The default is the network's limit. */
  void setMaxFrameBytes(int maxFrameBytes);

  /** Suspends or resumes reading, which applies back-pressure to the peer. */
  void setReading(boolean isReading);

  /**
   * Returns the bytes queued by {@link #sendMessage} that the operating system has not accepted
   * yet.
   */
  long getUnsentBytes();

  /** Returns the bytes received so far, including those of an incomplete frame or TLS record. */
  long getReceivedBytes();

  void close();
}
