package app.dunhollow.db.core.net;

import app.dunhollow.db.core.runtime.Cancellable;
import java.util.List;

/** A port for devices on the local network, which stays open until {@code lease} is cancelled. */
public record LocalPort(List<Address> addresses, Cancellable lease) {}
