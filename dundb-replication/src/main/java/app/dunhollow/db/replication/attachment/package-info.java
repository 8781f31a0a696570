/**
 * The storage and transfer of attachments, on streams of their own and outside the log. See
 * docs/attachments.md and docs/format-attachments.md.
 */
package app.dunhollow.db.replication.attachment;
