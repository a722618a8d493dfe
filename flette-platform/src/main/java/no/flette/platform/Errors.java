package no.flette.platform;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Turns expected failures into messages for users. */
public final class Errors {
  private Errors() {}

  /** Returns {@code error} or its nearest cause that has the given {@code type}. */
  public static <T extends Throwable> Optional<T> findCause(Throwable error, Class<T> type) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst();
  }

  /** Returns the message, with the cause added where the JDK puts only a path in it. */
  public static String describeError(IOException error) {
    String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
    return switch (error) {
      case FileSystemException failure when failure.getReason() != null -> message;
      case NoSuchFileException _ -> "no such file or directory: " + message;
      case AccessDeniedException _ -> "permission denied: " + message;
      case FileAlreadyExistsException _ -> "the file already exists: " + message;
      case NotDirectoryException _ -> "not a directory: " + message;
      case FileSystemException _ -> error.toString();
      default -> message;
    };
  }
}
