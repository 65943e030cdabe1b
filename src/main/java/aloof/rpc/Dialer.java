package aloof.rpc;

import aloof.proto.FromBank;
import aloof.proto.ToBank;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** How a gateway opens its bank's one connection to the outside. */
public interface Dialer {
  Method<FromBank, ToBank> LINK =
      new Method<>(
          "consortium.Link",
          FromBank.getDefaultInstance(),
          ToBank.getDefaultInstance(),
          Set.of(Role.GATEWAY));

  /**
   * The version of the link, which all sites must share. Raised by any change of its messages,
   * which {@code LinkVersionTest} notices, or of what they mean, how they are framed or sealed, or
   * which lists they lead to, which it can't.
   */
  int VERSION = 7;

  /** In a link's close reason, a sign that the coordinator refused the bank's certificate. */
  Pattern DISTRUSTED = Pattern.compile("(?i)alert");

  /** Never blocks or throws. A failure closes the link. */
  Link<FromBank> dial(String address, Consumer<ToBank> receiver);
}
