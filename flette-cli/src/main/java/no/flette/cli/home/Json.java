package no.flette.cli.home;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import java.io.IOException;
import no.flette.device.history.ChangePage;
import no.flette.device.history.UndoStatus;

/** Maps records to JSON objects with snake_case keys. */
public final class Json {
  private static final JsonSerializer<Object> AS_STRING =
      (value, _, _) -> new JsonPrimitive(value.toString());
  private static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .registerTypeAdapter(UndoStatus.Outcome.class, AS_STRING)
          .registerTypeAdapter(ChangePage.Action.class, AS_STRING)
          .disableHtmlEscaping()
          .setPrettyPrinting()
          .create();

  private Json() {}

  public static String formatValue(Object value) {
    return GSON.toJson(value);
  }

  public static <T> T parseValue(String text, Class<T> type) throws IOException {
    try {
      T value = GSON.fromJson(text, type);
      if (value == null) {
        throw new IOException("empty JSON document, expected " + type.getSimpleName());
      }
      return value;
    } catch (JsonParseException error) {
      throw new IOException("invalid JSON, expected " + type.getSimpleName(), error);
    }
  }
}
