package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.proto.CatalogCommand;
import aloof.proto.SchemaChange;
import aloof.testing.RandomMessages;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CatalogInputTest {
  /** Anything else that a command threw would stop every member of the bank, at every start. */
  @Test
  void whatALoaderOrANodeSendsIsAppliedOrRefused() {
    Random random = new Random(1);
    int applied = 0;
    for (int life = 0; life < 1000; life++) {
      Catalog catalog = new Catalog();
      var found = CatalogCommand.Found.newBuilder();
      List.of("a", "b", "c", "d").forEach(name -> found.addMachinesBuilder().setName(name));
      catalog.apply(0, CatalogCommand.newBuilder().setFound(found).build().toByteString());
      for (int i = 0; i < 100; i++) {
        CatalogCommand command = RandomMessages.fill(CatalogCommand.newBuilder(), random).build();
        try {
          // CatalogService lets nobody send these.
          if (!command.hasPresent()
              && !command.hasBatch()
              && !(command.hasSchema()
                  && command.getSchema().getKindCase() == SchemaChange.KindCase.KIND_NOT_SET)
              && command.getKindCase() != CatalogCommand.KindCase.KIND_NOT_SET) {
            catalog.apply(i, command.toByteString());
            applied++;
            var twice = CatalogCommand.newBuilder();
            twice.getBatchBuilder().addCommands(command).addCommands(command);
            catalog.apply(i, twice.build().toByteString());
          }
        } catch (Refusal _) {
          // That is an answer.
        }
      }
    }
    assertTrue(applied > 10_000, applied + " applied");
  }
}
