package aloof.rpc;

import com.google.protobuf.Message;
import java.util.Set;

/**
 * A remote call: its name, the default instances of its messages, and the roles that may make it. A
 * bank's node also refuses every caller from outside its own bank.
 *
 * @param ownOnly the roles in which only the site's own folder may make it, and no given-out key
 */
public record Method<Q extends Message, R extends Message>(
    String name, Q request, R reply, Set<Role> callers, Set<Role> ownOnly) {
  public Method(String name, Q request, R reply, Set<Role> callers) {
    this(name, request, reply, callers, Set.of());
  }

  public boolean admits(Caller caller) {
    return callers.contains(caller.role())
        && !(ownOnly.contains(caller.role()) && caller.isGivenOut());
  }
}
