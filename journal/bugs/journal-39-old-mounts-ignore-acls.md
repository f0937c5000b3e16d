# Mounts of release 0.3.0 ignore ACLs (open)

- **Found by:** the project's own changelog. It was not run again.
- **Cause:** a mount checks opens itself, and that release knows only modes.
- **Why it is open:** a server can tell such a mount from one of 0.4.0 only at the renewal of its session. Refusing that
  would lose its unsaved writes, and it would open a new session. Upgrade those mounts before setting an ACL.
