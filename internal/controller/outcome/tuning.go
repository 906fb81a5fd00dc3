package outcome

// MaxNamesInError keeps the error of a command on a large group readable.
const MaxNamesInError = 20
