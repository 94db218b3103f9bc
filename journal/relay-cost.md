# The relay's cost per session
