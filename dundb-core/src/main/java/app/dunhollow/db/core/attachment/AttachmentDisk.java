package app.dunhollow.db.core.attachment;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The injected files of a machine's attachments: one flat directory per group. Thread-safe. Every
 * method may block, and reports failure as a {@link StorageException}.
 */
public interface AttachmentDisk {
  /** Returns the groups that have a directory. */
  List<GroupId> listGroups();

  /** Does no I/O. The directory is created with its first file. */
  Directory getDirectory(GroupId groupId);

  /** Returns the free space beyond what is reserved for rows. */
  long getFreeBytes();

  /** The files of one group. A change of the names is durable after {@link #syncNames}. */
  interface Directory {
    List<String> listNames();

    /** Creates the file if it is missing. It stays usable after a rename or a deletion. */
    File openFile(String name);

    void renameFile(String name, String newName);

    /** Has no effect on a missing file. */
    void deleteFile(String name);

    void syncNames();

    /** Durably deletes the directory with its files. */
    void deleteDirectory();

    /** Returns the wall time of the file's latest write or {@link #setModifiedMillis}. */
    long getModifiedMillis(String name);

    void setModifiedMillis(String name, long wallMillis);
  }

  /** A sparse file. Its writes are durable after {@link #syncContent}. */
  interface File {
    /** Bytes that were never written read as zeros, also past the end. */
    ByteString readBytes(long offset, int length);

    void writeBytes(long offset, ByteString bytes);

    void syncContent();

    void close();
  }
}
