"""Black-box check of the promises of Asterism, written from its documentation."""
