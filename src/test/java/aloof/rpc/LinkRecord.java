package aloof.rpc;

import aloof.proto.Points;
import aloof.proto.TrustNote;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * All that a link can carry, under its version and the release that brought that version. {@code
 * .ci/record-link} runs this.
 */
public record LinkRecord(int version, String release, SortedSet<String> lines) {
  static final Path FILE = Path.of("src/test/resources/link.txt");

  public static void main(String[] arguments) throws IOException {
    LinkRecord now = ofThisBuild();
    if (!now.isLike(read())) {
      now.requireMayReplace(read());
      now.write();
    }
  }

  static LinkRecord ofThisBuild() throws IOException {
    SortedSet<String> lines = new TreeSet<>();
    Set<Descriptor> seen = new HashSet<>();
    // The last two travel as bytes, signed or sealed.
    List.of(
            Dialer.LINK.request().getDescriptorForType(),
            Dialer.LINK.reply().getDescriptorForType(),
            TrustNote.getDescriptor(),
            Points.getDescriptor())
        .forEach(message -> describe(message, seen, lines));
    lines.add("frames " + List.of(Frame.Kind.values()));
    lines.add("failures " + List.of(Failure.Kind.values()));
    String release =
        Pattern.compile("(?m)^  <version>(.*)</version>")
            .matcher(Files.readString(Path.of("pom.xml")))
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
    return new LinkRecord(Dialer.VERSION, release, lines);
  }

  private static void describe(Descriptor message, Set<Descriptor> seen, Set<String> lines) {
    if (!seen.add(message)) {
      return;
    }
    for (FieldDescriptor field : message.getFields()) {
      String type = field.getType().name();
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        type = field.getMessageType().getFullName();
        describe(field.getMessageType(), seen, lines);
      } else if (field.getType() == FieldDescriptor.Type.ENUM) {
        String name = field.getEnumType().getFullName();
        field
            .getEnumType()
            .getValues()
            .forEach(one -> lines.add(name + "." + one.getName() + " = " + one.getNumber()));
        type = name;
      }
      lines.add(
          "%s = %d %s%s".formatted(field.getFullName(), field.getNumber(), type, label(field)));
    }
  }

  private static String label(FieldDescriptor field) {
    if (field.getRealContainingOneof() != null) {
      return " in " + field.getRealContainingOneof().getName();
    }
    return field.isRepeated() ? " repeated" : field.hasPresence() ? " optional" : "";
  }

  static LinkRecord read() throws IOException {
    List<String> all = Files.readAllLines(FILE);
    String[] title = all.getFirst().split(" ", -1);
    return new LinkRecord(
        Integer.parseInt(title[2]), title[5], new TreeSet<>(all.subList(1, all.size())));
  }

  private void write() throws IOException {
    List<String> all = new ArrayList<>(lines);
    all.addFirst("Link version %d since release %s".formatted(version, release));
    Files.write(FILE, all);
  }

  boolean isLike(LinkRecord other) {
    return version == other.version && lines.equals(other.lines);
  }

  /** A version can change only while the release that brings it is being made. */
  void requireMayReplace(LinkRecord old) {
    if (version < old.version || (version == old.version && !release.equals(old.release))) {
      throw new IllegalStateException(
          "Link version %d came with release %s, so a change needs a higher Dialer.VERSION."
              .formatted(old.version, old.release));
    }
  }
}
