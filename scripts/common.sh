# shellcheck shell=bash
# Functions that the scripts share.

# Prints each source directory that contains the manifest $1, except those of scripts/bindings.
list_projects() {
  find . \( -name node_modules -o -name target -o -path ./clients/python -o -path ./clients/tests -o -name '.?*' \) -prune -o -name "$1" -exec dirname {} \; | sort
}

create_python_environment() {
  python3 -m venv .venv && .venv/bin/pip install --quiet --disable-pip-version-check -r requirements.txt
}
