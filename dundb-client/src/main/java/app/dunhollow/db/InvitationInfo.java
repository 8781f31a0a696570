package app.dunhollow.db;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The terms and the state of an invitation.
 *
 * @param id the URL-safe id
 * @param role the role of those who join
 * @param expiresAt when it stops admitting devices
 * @param maxUses how many devices it admits; null for no limit
 * @param useCount the admissions that this device knows of
 * @param linkDevice whether it adds devices to the inviter's member
 * @param revoked whether it was revoked, directly or by a removal
 */
public record InvitationInfo(
    String id,
    Role role,
    Instant expiresAt,
    @Nullable Integer maxUses,
    int useCount,
    boolean linkDevice,
    boolean revoked) {}
