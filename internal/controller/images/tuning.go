package images

// maxNeighboursAsked is how many hosts of a silent host's rack are asked for a disk that only that rack may see. It is a guess.
const maxNeighboursAsked = 3
