package aloof.storage.piece;

import aloof.model.Unavailable;

/** A copy of a piece is missing or wrong. It passes, because another copy replaces it. */
public final class Damage extends Unavailable {
  Damage(PieceName piece, String why) {
    super("The piece " + piece + " can't be read: " + why + ".");
  }
}
