package holdup.spark;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Places in a query's sources. Each whole number in a source's JSON is taken for the place in one partition. */
final class Offsets {
  private static final JsonFactory JSON = new JsonFactory();

  private final Map<String, Long> places = new HashMap<>();

  void add(int source, String json) throws IOException {
    try (JsonParser parser = JSON.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.VALUE_NUMBER_INT) {
          places.put(source + ":" + parser.getParsingContext().pathAsPointer(), parser.getNumberValue().longValue());
        }
      }
    } catch (JsonParseException otherText) {
      // Such a source is taken to leave nothing unread.
    }
  }

  boolean isBeyond(Offsets other) {
    return places.entrySet().stream()
        .anyMatch(place -> place.getValue() > other.places.getOrDefault(place.getKey(), Long.MAX_VALUE));
  }
}
