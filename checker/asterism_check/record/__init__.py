"""Records what clients and readers observe, and checks that history."""
