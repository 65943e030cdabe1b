package aloof.raft;

import aloof.model.Refusal;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A state machine that keeps each command's first word, once, in order. */
public final class Words implements StateMachine {
  /** A word at which it throws. */
  public volatile String failing = "";

  private final String name;
  private final Set<String> words = new LinkedHashSet<>();

  public Words(String name) {
    this.name = name;
  }

  public synchronized List<String> all() {
    return List.copyOf(words);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public synchronized ByteString apply(long index, ByteString command) {
    String word = Splitter.on(' ').split(command.toStringUtf8()).iterator().next();
    if (word.equals("refuse")) {
      throw new Refusal("Not that word.");
    }
    if (word.equals(failing)) {
      throw StateMachine.unknownCommand();
    }
    words.add(word);
    return ByteString.copyFromUtf8(name + ":" + words.size());
  }

  @Override
  public synchronized ByteString save() {
    return ByteString.copyFromUtf8(String.join(" ", words));
  }

  @Override
  public synchronized void restore(ByteString saved) {
    words.clear();
    Splitter.on(' ').omitEmptyStrings().split(saved.toStringUtf8()).forEach(words::add);
  }
}
