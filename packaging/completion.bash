# shellcheck shell=bash
# Bash completion for hivefs. The candidates come from the program's --help.

_complete_hivefs() {
  local words=("${COMP_WORDS[0]}") word help names
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}" ""; do
    help=$("${words[@]}" --help 2>/dev/null)
    names=$(sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p' <<<"$help")
    [[ -n $word && -n $names ]] || break
    words+=("$word")
  done
  if [[ ${COMP_WORDS[COMP_CWORD]} == -* ]]; then
    names=$(sed -nE 's/^  (-.,)?(--[a-z-]+).*/\2/p' <<<"$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$names" -- "${COMP_WORDS[COMP_CWORD]}")
}

complete -o default -F _complete_hivefs hivefs
