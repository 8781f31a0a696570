/** Connects a device to an Android app's lifecycle, network and jobs. See docs/android.md. */
package app.dunhollow.db.android;
