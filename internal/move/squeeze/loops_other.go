//go:build !amd64

package squeeze

func fastestLoops() *loops { return &portableLoops }
