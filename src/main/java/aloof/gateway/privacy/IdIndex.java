package aloof.gateway.privacy;

import aloof.proto.DisclosureBatch;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;

/**
 * A Lucene index from ids to the batches that hold them: a document for each batch, with its ids as
 * terms. Each call opens, checks and closes it, so it takes no memory in between. One task may
 * write while others read.
 */
record IdIndex(Path folder) {
  private static final String ID = "id";
  private static final String BATCH = "batch";

  /** What the index holds: so many batches and distinct ids. The label is its writer's. */
  record Mark(long batches, long distinct, String label) {
    static final Mark EMPTY = new Mark(0, 0, "");
  }

  private interface Query<T> {
    T ask(DirectoryReader reader) throws IOException;
  }

  Mark mark() throws IOException {
    return read(
        reader -> {
          Map<String, String> saved = reader.getIndexCommit().getUserData();
          return new Mark(
              Long.parseLong(saved.getOrDefault("batches", "0")),
              Long.parseLong(saved.getOrDefault("distinct", "0")),
              saved.getOrDefault("label", ""));
        });
  }

  /** The batches that hold this id, without their ids. The index must have reached the mark. */
  List<DisclosureBatch> find(ByteString id, Mark reached) throws IOException {
    return read(
        reader -> {
          if (reader.numDocs() < reached.batches()) {
            throw new IOException("It is being made again, or has lost batches.");
          }
          List<DisclosureBatch> found = new ArrayList<>();
          StoredFields stored = reader.storedFields();
          PostingsEnum documents = MultiTerms.getTermPostingsEnum(reader, ID, term(id));
          while (documents != null && documents.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
            BytesRef bytes = stored.document(documents.docID()).getBinaryValue(BATCH);
            found.add(DisclosureBatch.parser().parseFrom(bytes.bytes, bytes.offset, bytes.length));
          }
          return found;
        });
  }

  /** The distinct ids that the index would hold with these batches. */
  long distinctWith(Mark mark, List<DisclosureBatch> batches) throws IOException {
    // In rising order, each seek starts where the last one ended.
    SortedSet<BytesRef> unseen = new TreeSet<>();
    batches.forEach(batch -> batch.getIdsList().forEach(id -> unseen.add(term(id))));
    return read(
        reader -> {
          for (LeafReaderContext segment : reader.leaves()) {
            TermsEnum terms = Terms.getTerms(segment.reader(), ID).iterator();
            for (var ids = unseen.iterator(); ids.hasNext(); ) {
              if (terms.seekExact(ids.next())) {
                ids.remove();
              }
            }
          }
          return mark.distinct() + unseen.size();
        });
  }

  /** Adds the next batches and the new mark in one commit. */
  void add(List<DisclosureBatch> batches, Mark mark) throws IOException {
    var config =
        new IndexWriterConfig()
            .setMergeScheduler(new SerialMergeScheduler())
            .setCommitOnClose(false);
    try (Directory directory = FSDirectory.open(folder);
        IndexWriter writer = new IndexWriter(directory, config)) {
      for (DisclosureBatch batch : batches) {
        Document document = new Document();
        var heading =
            batch.toBuilder().clearIds().clearNewPlaces().clearFingerprints().clearIdentified();
        document.add(new StoredField(BATCH, heading.build().toByteArray()));
        batch
            .getIdsList()
            .forEach(id -> document.add(new StringField(ID, term(id), Field.Store.NO)));
        writer.addDocument(document);
      }
      writer.flush();
      writer.setLiveCommitData(
          Map.of(
                  "batches",
                  "" + mark.batches(),
                  "distinct",
                  "" + mark.distinct(),
                  "label",
                  mark.label())
              .entrySet());
      writer.commit();
    }
  }

  private <T> T read(Query<T> query) throws IOException {
    try (Directory directory = FSDirectory.open(folder);
        DirectoryReader reader = DirectoryReader.open(directory)) {
      // Lucene doesn't check what it reads, and one wrong bit can hide an id.
      for (LeafReaderContext segment : reader.leaves()) {
        segment.reader().checkIntegrity();
      }
      return query.ask(reader);
    }
  }

  private static BytesRef term(ByteString id) {
    return new BytesRef(id.toByteArray());
  }
}
